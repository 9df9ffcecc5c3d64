# A cached copy hid damage to a store's record

Found by a model-made review of the store clients. A read transferred the record only if its version had changed, and damage leaves the version alone.
So running replicas reported the store as `current`, and only a restore found that it had one record less.

The cached copy now expires after 5 s. A record above 20 KiB expires later, so that each replica rereads at most 4 KiB/s from each store, which is the cost.
A head needs no expiry, since its replica rewrites it at least every 5 s.

Tests: `cached_copy_does_not_hide_damage_to_the_record`, for a directory and for PostgreSQL.
