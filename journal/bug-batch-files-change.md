# `sign-batch` signed a line that was in no version of its input

**Found by** a model-made test of the clients, on release 0.5.0 (WRONG-3).

**How it showed.** `cp` overwrote the input during a run. The command exited with 0, and had signed lines of both versions, and one line that joined the start of an old one with the end of a new one.
If an editor replaced the output, the command went on writing to the deleted file, and reported all lines as written.

**Cause.** The input is read in blocks of 256 KiB, and nothing compared the file between them, as `sign` does. Nothing compared the output's path with the open file.

**Fix.** Each read of a regular file is followed by a comparison of its length and times with those at the start, before any of its bytes is used. A check at the end would come after the mixed line's signature.
A file that only grows is refused too: its last line can be incomplete, and an append looks like an overwrite with a longer file. Before each write and at the end, the path must name the open output, and its length must be the command's offset.

**Cost.** One `stat` per block of input, and two per chunk of output. A program that appends to the input while the command runs must use a pipe.

**Tests.** `signs_no_line_of_an_input_that_is_overwritten_during_the_run` and `fails_if_its_output_is_replaced_or_shortened_during_the_run`.
