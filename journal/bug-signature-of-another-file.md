# `sign` succeeded with a signature that did not match the file

Found by a model-made test of the clients, on release 0.3.0.

**How it showed.** A file was replaced by a rename during its upload, or overwritten with the same length and modification time while it was hashed. Or `image.sig` was a link to another input's signature.
`sign` exited with 0, and `verify` failed.

**Cause.** The check for changes compared only the length and modification time of the open descriptor. Outputs were compared with inputs only for `--output`.

**Fix.** The check compares the device, inode, length, modification time and change time of the path. Before it signs, `sign` resolves all links, and refuses an output that is an input or the output of another file.
A model-made test of this fix replaced a file after its digest was computed, so `sign` compares the path once more before it writes the signature. That leaf is spent.

**Cost.** A `chmod` or a new hard link during the upload fails that file too.

**Tests.** `changed_files`, `sign_fails_for_a_file_that_is_replaced_after_it_was_hashed`, `sign_refuses_an_output_that_is_an_input_or_another_output`.
