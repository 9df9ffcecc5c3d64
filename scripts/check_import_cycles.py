"""Fails if sibling modules of a crate import each other, directly or through other siblings.

    python3 scripts/check_import_cycles.py [CRATE_DIRECTORY...]

A module includes its descendants. A path counts in a `use` declaration and in code, and re-exports are followed to the
defining module. Test modules, and items that a common ancestor defines, do not count.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

ModulePath = tuple[str, ...]

COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]*|/\*.*?\*/|\bb?r(#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""", re.DOTALL
)
MODULE_DECLARATION = re.compile(r"((?:#\[[^\]]*\]\s*)*)(?:pub(?:\([^)]*\))?\s+)?\bmod\s+(\w+)\s*([;{])")
USE_DECLARATION = re.compile(r"\buse\s+([^;<]+);")
QUALIFIED_PATH = re.compile(r"(?<![\w:])\w+(?:::\w+)+")


@dataclass
class Module:
    file: Path
    # The path of each name that a `use` declaration binds.
    aliases: dict[str, ModulePath] = field(default_factory=dict)
    references: set[ModulePath] = field(default_factory=set)


def find_block_end(source: str, start: int) -> int:
    """Returns the index of the brace that closes the block whose body begins at `start`."""
    depth = 1
    for brace in re.compile("[{}]").finditer(source, start):
        depth += 1 if brace[0] == "{" else -1
        if depth == 0:
            return brace.start()
    raise ValueError(f"the block at offset {start} has no closing brace")


def expand_use_tree(tree: str) -> Iterator[tuple[str, ModulePath]]:
    """Yields the bound name and the path of each leaf of a `use` declaration's tree."""
    while group := re.search(r"([\w:]*)\{([^{}]*)\}", tree):
        leaves = [group[1] + leaf.strip() for leaf in group[2].split(",") if leaf.strip()]
        tree = tree[: group.start()] + ",".join(leaves) + tree[group.end() :]
    for leaf in filter(str.strip, tree.split(",")):
        words = leaf.split()
        path = tuple(words[0].removesuffix("::self").split("::"))
        yield words[-1] if len(words) > 1 else path[-1], path


def read_source(file: Path) -> str:
    return COMMENT_OR_LITERAL.sub("", file.read_text())


def load_modules(path: ModulePath, file: Path, source: str, directory: Path) -> dict[ModulePath, Module]:
    """Returns the module at `path` and its descendants, whose files are in `directory`."""
    modules = {path: Module(file)}
    while declaration := MODULE_DECLARATION.search(source):
        attributes, name, terminator = declaration.groups()
        end = find_block_end(source, declaration.end()) + 1 if terminator == "{" else declaration.end()
        if not re.search(r"cfg\((all\()?test\b|\bpath\s*=", attributes):
            child_file, body = file, source[declaration.end() : end - 1]
            if terminator == ";":
                child_file = directory / f"{name}.rs"
                child_file = child_file if child_file.exists() else directory / name / "mod.rs"
                body = read_source(child_file)
            modules |= load_modules((*path, name), child_file, body, directory / name)
        source = source[: declaration.start()] + source[end:]
    for tree in USE_DECLARATION.findall(source):
        for name, target in expand_use_tree(tree):
            modules[path].aliases[name] = target
            modules[path].references.add(target)
    code = USE_DECLARATION.sub("", source)
    modules[path].references |= {tuple(text.split("::")) for text in QUALIFIED_PATH.findall(code)}
    return modules


def resolve_path(modules: dict[ModulePath, Module], scope: ModulePath, path: ModulePath) -> ModulePath:
    """Returns the module that defines the item at `path`, or else the last module on `path` or `scope`."""
    visited = set()
    while path and (scope, path[0]) not in visited:
        name, path = path[0], path[1:]
        if name in ("crate", "super", "self"):
            scope = {"crate": (), "super": scope[:-1], "self": scope}[name]
        elif (*scope, name) in modules:
            scope = (*scope, name)
        elif name in modules[scope].aliases:
            visited.add((scope, name))
            path = modules[scope].aliases[name] + path
        else:
            break
    return scope


def list_cycles(root_file: Path) -> list[list[str]]:
    """Returns each strongly connected set of sibling modules, as one line per import between two of them."""
    modules = load_modules((), root_file, read_source(root_file), root_file.parent)
    imports: dict[ModulePath, dict[ModulePath, str]] = defaultdict(dict)
    for source, module in modules.items():
        for reference in sorted(module.references):
            target = resolve_path(modules, source, reference)
            depth = next((index + 1 for index, (a, b) in enumerate(zip(source, target)) if a != b), None)
            if depth:
                imports[source[:depth]].setdefault(target[:depth], f"{module.file} uses {'::'.join(reference)}")
    reachable = {source: set(targets) for source, targets in imports.items()}
    for middle, successors in reachable.items():
        for targets in reachable.values():
            if middle in targets:
                targets |= successors
    components = {
        tuple(sorted(target for target in targets if source in reachable.get(target, ())))
        for source, targets in reachable.items()
        if source in targets
    }
    return [
        [f"{'::'.join(a)} -> {'::'.join(b)}: {imports[a][b]}" for a in members for b in members if b in imports[a]]
        for members in sorted(components)
    ]


def main() -> int:
    crates = [Path(argument) for argument in sys.argv[1:]] or sorted(Path("crates").iterdir())
    root_files = [file for crate in crates for name in ("lib.rs", "main.rs") if (file := crate / "src" / name).exists()]
    if not root_files:
        sys.exit(f"no src/lib.rs or src/main.rs in {', '.join(map(str, crates))}")
    cycles = [cycle for root_file in root_files for cycle in list_cycles(root_file)]
    for cycle in cycles:
        print("import cycle:", *cycle, sep="\n  ")
    print(f"{len(cycles)} import cycles in {len(root_files)} crates")
    return 1 if cycles else 0


if __name__ == "__main__":
    sys.exit(main())
