"""Runs check_import_cycles.py on small crates."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("check_import_cycles.py")
ACYCLIC_FILES = {
    "lib.rs": "mod a; mod b; pub(crate) mod c; pub use self::a::{First, inner::Nested as Renamed}; struct Shared;",
    "a/mod.rs": "pub mod inner; use crate::{Shared, b::{self, Second}};",
    "a/inner.rs": "",
    "b.rs": "use super::c::Third;",
    "c.rs": "",
}


def run_check(changed_files: dict[str, str]) -> subprocess.CompletedProcess[str]:
    with tempfile.TemporaryDirectory() as crate:
        for name, source in (ACYCLIC_FILES | changed_files).items():
            path = Path(crate, "src", name)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(source)
        return subprocess.run([sys.executable, SCRIPT_PATH, crate], capture_output=True, text=True, check=False)


class ImportCycleTest(unittest.TestCase):
    def test_reports_each_form_of_import_that_closes_a_cycle(self) -> None:
        for source in (
            "use crate::a::First;",
            "use super::{Shared, a::{inner::{self}}};",
            "use crate::First;",
            "use crate::Renamed;",
            "use crate::a::*;",
            "fn run<'a>(text: &'a str) { let quote = '\"'; crate::a::inner::run(\"\") }",
            "mod child { use super::super::a::First; }",
        ):
            with self.subTest(source):
                result = run_check({"c.rs": source})
                self.assertEqual(result.returncode, 1, result.stderr)
                for edge in ("a -> b", "b -> c", "c -> a"):
                    self.assertIn(edge, result.stdout)

    def test_reports_a_cycle_below_the_crate_root(self) -> None:
        result = run_check({"c.rs": "mod x { use super::y::Y; } mod y { use crate::c::x::X; }"})
        self.assertEqual(result.returncode, 1, result.stderr)
        self.assertIn("c::y -> c::x", result.stdout)

    def test_ignores_comments_literals_tests_ancestors_and_other_crates(self) -> None:
        for source in (
            "/// [`crate::a::First`]\n/* crate::a::First */",
            'const TEXT: [&str; 2] = ["\\" crate::a::First", r#"" crate::a::First"#];',
            "#[cfg(test)] mod tests { fn run() {} use crate::a::First; }",
            "use crate::Shared;",
            "use other::a::First; use a::a;",
        ):
            with self.subTest(source):
                result = run_check({"c.rs": source})
                self.assertEqual((result.returncode, result.stdout), (0, "0 import cycles in 1 crates\n"))


if __name__ == "__main__":
    unittest.main()
