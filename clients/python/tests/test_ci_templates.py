"""Runs the scripts of the GitHub Action and of the GitLab template as their runners would."""

import os
import subprocess
from pathlib import Path
from typing import Any

import pytest
from ruamel.yaml import YAML

CLIENTS = Path(os.environ["LEAFSIGN_SOURCE"]) / "clients"
SIGN_SCRIPT = "echo release > file; leafsign sign --key key file; leafsign --version"


def read_yaml(path: Path) -> Any:
    return YAML(typ="safe").load(path)


def create_job_variables() -> dict[str, str]:
    """Without the admin's client file, and without any `leafsign` on the PATH."""
    directories = [path for path in os.get_exec_path() if not Path(path, "leafsign").exists()]
    variables = {name: value for name, value in os.environ.items() if not name.startswith("LEAFSIGN_")}
    return variables | {"PATH": os.pathsep.join(directories), "LEAFSIGN_ID_TOKEN": Path("id-token").read_text()}


def get_step_variables(step: Any, inputs: dict[str, str]) -> dict[str, str]:
    return {name: inputs[value.split()[1].removeprefix("inputs.")] for name, value in step["env"].items()}


def run_step(script: str, variables: dict[str, str], directory: Path) -> str:
    return subprocess.check_output(["bash", "-eo", "pipefail", "-c", script], env=variables, cwd=directory, text=True)


def test_github_action_asks_for_the_team_of_its_input_or_of_the_job(tmp_path: Path) -> None:
    step, variable_file = read_yaml(CLIENTS / "github-action/action.yml")["runs"]["steps"][1], tmp_path / "variables"
    variables = create_job_variables() | {"PATH": os.environ["PATH"], "GITHUB_ENV": str(variable_file)}
    variables["LEAFSIGN_TEAM"] = "absent"
    with pytest.raises(subprocess.CalledProcessError):
        run_step(step["run"], variables | get_step_variables(step, {"config": "job.toml", "team": ""}), Path.cwd())
    run_step(step["run"], variables | get_step_variables(step, {"config": "job.toml", "team": "boot"}), Path.cwd())
    assert "LEAFSIGN_TEAM=boot" in variable_file.read_text().splitlines()


def test_github_action_installs_and_logs_in(tmp_path: Path) -> None:
    inputs = {"config": "job.toml", "package": os.environ["LEAFSIGN_WHEEL"], "team": ""}
    path_file, variable_file = tmp_path / "path", tmp_path / "variables"
    variables = create_job_variables() | {"RUNNER_TEMP": str(tmp_path), "RUNNER_OS": "Linux"}
    variables |= {"GITHUB_PATH": str(path_file), "GITHUB_ENV": str(variable_file)}
    for step in read_yaml(CLIENTS / "github-action/action.yml")["runs"]["steps"]:
        output = run_step(step["run"], variables | get_step_variables(step, inputs), Path.cwd())
        variables["PATH"] = path_file.read_text().strip() + os.pathsep + variables["PATH"]
    variables |= dict(line.split("=", 1) for line in variable_file.read_text().splitlines())
    assert output == f"::add-mask::{variables['LEAFSIGN_TOKEN']}\n"
    del variables["LEAFSIGN_ID_TOKEN"]
    assert "client only" in run_step(SIGN_SCRIPT, variables, tmp_path)


def test_gitlab_template_installs_and_logs_in(tmp_path: Path) -> None:
    lines = read_yaml(CLIENTS / "gitlab/leafsign.yml")[".leafsign"]["before_script"]
    variables = create_job_variables() | {"LEAFSIGN_CONFIG": str(Path("job.toml").resolve()), "TMPDIR": str(tmp_path)}
    variables["LEAFSIGN_PACKAGE"] = os.environ["LEAFSIGN_WHEEL"]
    assert "client only" in run_step("\n".join([*lines, "unset LEAFSIGN_ID_TOKEN", SIGN_SCRIPT]), variables, tmp_path)
