"""The `leafsign` command, without the commands of servers and operators."""

import signal
import sys

from leafsign import _native


def run_program() -> None:
    """Runs the command in `sys.argv`, and ends the process."""
    # Python's handler would run only after the command.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    _native.run_program(sys.argv)


if __name__ == "__main__":
    run_program()
