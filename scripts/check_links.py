#!/usr/bin/env python3
"""Checks the links of the tracked Markdown files, and the pages that other tracked files name.

Run it in the repository's root. It needs `lychee`, and makes no network request.
A message or a comment names a page by its path, and a section as PATH#ANCHOR or "HEADING" in PATH.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

PAGE_REFERENCE = re.compile(
    r'(?:"(?P<heading>[^"\\\n]+)\\?" in )?(?<![\w-])(?P<path>(?:docs|journal)/[\w/.-]+\.md)(?P<anchor>#[\w-]+)?'
)
LINE_CONTINUATION = re.compile(r"\\\n\s*")
# This test names missing pages on purpose.
EXCLUDED_PATH = Path("scripts/test_check_links.py")


def list_tracked_files() -> list[Path]:
    output = subprocess.run(["git", "ls-files", "-z"], capture_output=True, text=True, check=True).stdout
    return [path for name in output.split("\0") if (path := Path(name)).is_file() and path != EXCLUDED_PATH]


def format_anchor(heading: str) -> str:
    return "#" + re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


def list_page_urls(source: str) -> list[str]:
    urls = []
    for reference in PAGE_REFERENCE.finditer(LINE_CONTINUATION.sub("", source)):
        anchor = format_anchor(reference["heading"]) if reference["heading"] else reference["anchor"] or ""
        urls.append(Path(reference["path"]).absolute().as_uri() + anchor)
    return urls


def main() -> int:
    with tempfile.TemporaryDirectory() as directory:
        input_paths = []
        for path in list_tracked_files():
            if path.suffix == ".md":
                input_paths.append(path)
            elif urls := list_page_urls(path.read_text(errors="replace")):
                # The name of this file tells lychee's reader which source file has the reference.
                links_path = Path(directory, f"{path}.md")
                links_path.parent.mkdir(parents=True, exist_ok=True)
                links_path.write_text("".join(f"<{url}>\n" for url in urls))
                input_paths.append(links_path)
        options = ["--offline", "--include-fragments", "--no-progress"]
        return subprocess.run(["lychee", *options, *input_paths], check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
