# Requests without an approval raised a key's ceiling

**Found by** a model-made test of release 0.5.0 that recorded clients' requests, on real processes.

**How it showed.** One batch had one approved message under 1,000 request IDs. One request was signed, and the others were refused. But the key's reserve had risen to as much as 895 of its 1,024 leaves, so the next restore ended the key.

**Cause.** The leader raises the ceiling for the requests that wait for a leaf, as far as quotas and rates admit them. While none of the 1,000 had a leaf, the approval was unused, and each passed its check.

**Options.** A limit by the team's count of unused approved messages would still let one message stand for all the others. An exact count per message would need another search of the approvals for each waiting request.

**Fix.** For a key that requires approvals, all waiting requests of a team for one message count as one.

**Cost.** An approval that lists one message many times gets its leaves over several writes of the record.

**Test.** `many_requests_for_one_approved_message_do_not_raise_the_ceiling`
