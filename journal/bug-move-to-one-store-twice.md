# A move to a second URL of one store never ended

Found by a model-made test of the operator's tasks, on release 0.3.0. A store's ID comes from its URL, and a record with another ID counts as a copy, which a move overwrote.
With two URLs of one store in the destination, the fill overwrote itself for ever. With a new URL of a current store, a head's transfer replaced its own source.

A move now writes a placeholder to each new store before it retires anything. It is refused if a new store holds the record of another URL, of the destination or of the current stores.

Rewriting the heads in place for a renamed store was rejected: if the new URL is a copy, two heads then have one ID. The cost is that a real copy of a current store must be emptied first.

Tests: `refuses_a_move_to_a_second_url_of_a_new_or_current_store`.
