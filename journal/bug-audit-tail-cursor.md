# `audit tail` advanced its cursor past records that nobody could read

Model-made tests of access control, of the public interfaces and of the recorded bugs found three cases in release 0.5.0. In each, a later run printed nothing for the missing records.

| how it showed | cause | fix |
|---|---|---|
| After a full disk, the repeated record was joined to half a line, so no valid line had it. | Nothing checked the file's end. | A run first ends a partial line. |
| After log rotation, the command wrote to the deleted file. | It synced the file, but did not check that it still had a name. | It exits before it saves the cursor if the file was renamed or deleted. |
| A pipe's reader died with records still in the pipe. | A finished write counted as a delivery. | It saves the cursor only once the pipe is empty. |

## Options

- Truncating the partial line after the error misses a power loss, and could cut the bytes of another writer. So the partial line stays, as one invalid line.
- Checking only the count of links misses the records between the compression of a renamed file and its deletion. So a rename ends the command too.
- The shell opens the file only for writing. The command reads the last byte through the path in `/proc/self/fd`. Without that path it writes a newline anyway, since an empty line loses nothing.

## Cost

A caller that waits for the command's exit before it reads the pipe now waits for ever, as it already did for an output above the pipe's capacity. A rotation that only renames the file now needs a restart of the command.

A record that a reader has read but not processed is still lost with that reader. A pipe carries no acknowledgement.

A model-made test of this fix found the third case again with a Unix socket as the output. That is fixed too. Counting the unread bytes of a socket needs an `ioctl` that `rustix` has no safe function for.

## Tests

`stream_ends_a_partial_line_before_it_repeats_that_record`, `stream_saves_no_cursor_for_a_renamed_or_deleted_file`, `stream_saves_no_cursor_for_records_that_are_still_in_a_pipe`

## Sockets

A model-made test of that fix found one more case. Node.js and systemd give a child a Unix socket as its output. If the reader closed it without reading, the command exited with 0, and the next run printed nothing.

**Cause.** The command waited only for a pipe to become empty, and then saved its cursor.

**Fix.** It also waits for a socket's send queue, which `SO_MEMINFO` shows. An empty queue is not enough: the reader's `close` empties it too. The kernel sets the writer's error before that, so the command checks the error afterwards. `POLLOUT` was no option, since a socket with one short unread record is writable even with the smallest buffer.

**Cost.** Each page waits for its reader, in steps of 1 ms. The command depends on `nix`, since neither `rustix` nor `socket2` can read a send queue's length. The macro by which `nix` defines a socket option expands to an `unsafe` call of `getsockopt` in `leafsign-cli`, which `forbid(unsafe_code)` does not flag.

**Test.** `stream_saves_its_cursor_only_for_records_that_were_read_from_a_socket`
