"""Runs check_links.py on small repositories."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

SCRIPT_PATH = Path(__file__).absolute().with_name("check_links.py")
VALID_FILES = {
    "README.md": "[Recovery](docs/recovery.md#a-key-is-suspect)",
    "docs/recovery.md": "# Recovery\n\n## A key is suspect\n\n[Top](#recovery)",
    "main.rs": 'panic!("see \\"A key is \\\n    suspect\\" in docs/recovery.md");',
    "alerts.yml": "runbook: docs/recovery.md#a-key-is-suspect",
}


def run_check(changed_files: dict[str, str]) -> subprocess.CompletedProcess[str]:
    with tempfile.TemporaryDirectory() as repository:
        for name, text in (VALID_FILES | changed_files).items():
            path = Path(repository, name)
            path.parent.mkdir(exist_ok=True)
            path.write_text(text)
        subprocess.run(["git", "init", "--quiet"], cwd=repository, check=True)
        subprocess.run(["git", "add", "."], cwd=repository, check=True)
        command = [sys.executable, str(SCRIPT_PATH)]
        return subprocess.run(command, cwd=repository, capture_output=True, text=True, check=False)


class LinkTest(unittest.TestCase):
    def test_accepts_valid_references(self) -> None:
        result = run_check({})
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def test_reports_each_form_of_broken_reference(self) -> None:
        for name, text in (
            ("README.md", "[Recovery](docs/missing.md)"),
            ("README.md", "[Recovery](docs/recovery.md#missing)"),
            ("README.md", "[Recovery](#missing)"),
            ("main.rs", "// See journal/missing.md."),
            ("main.rs", 'include_str!("../docs/missing.md")'),
            ("main.rs", 'panic!("see \\"Is \\\n    missing\\" \\\n    in docs/recovery.md");'),
            ("alerts.yml", "runbook: docs/recovery.md#missing"),
        ):
            with self.subTest(text):
                result = run_check({name: text})
                self.assertNotEqual(result.returncode, 0)
                self.assertIn(name, result.stdout)
                self.assertIn("missing", result.stdout)


if __name__ == "__main__":
    unittest.main()
