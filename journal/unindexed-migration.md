# Migrating disks that have all damaged one recent record

Releases 0.2.0 and 0.3.0 saved no index of their latest 8 MiB of records. If every replica had damaged one of those, `recover --nothing-lost` gave up with `still waiting for its log or the stores`.

The causes formed a cycle. The replay of the old log looks requests up, and so waited for the record. Only a [placeholder with unknown requests](lost-indexes.md) lets a lookup pass it.
That placeholder waited for cluster version 5, since release 0.4.0 cannot decode it. And version 5 comes with the migration's entry, which needs the replay.

The gate was stricter than its reason. No earlier release opens a disk that `leafsign migrate` has marked (M1), so a replica now also creates the placeholder while it migrates, unless a peer of release 0.4.0 answers.
The ordinary rules apply afterwards: the old keys sign once the operator has accepted the lost bytes and the archive. No restore is needed, and the migration skips no further leaf.

`migrates_disks_that_all_lack_a_recent_binding` runs on the disks of both releases, and failed on both before the change.

Not covered: an old log that replaces a void binding still waits, since that verdict's check needs the replaced record.
