# Ordinary network trouble stopped signing

**Found by** model-made tests of the stores' connectors and of the links, on release 0.3.0. The throttled probe was found by reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| With a silent first name server, no new connection succeeded. With none, a signer's spool hung. | Each attempt started a lookup, and dropped it after 2 to 4 s. The lookups filled the blocking threads. | One lookup per name runs on its own thread, and the name keeps its last addresses. | `slow_lookup_runs_once_and_serves_later_attempts` |
| A store's second address was never tried. | The timeout covered all addresses. | PostgreSQL's addresses are raced. A bucket's pool that got no response passes on to the next. | `reaches_a_store_at_the_second_address_of_its_name` |
| Every login failed while the first address of the OIDC issuer, or of GitHub's token service, was silent. | The same. | After 0.5 s, the request is repeated at the next address, also if the first one closed the connection, which a model-made test of this fix found. | `hedged_request_passes_a_silent_and_a_refusing_address` |
| A bucket's renewed CA, or Google key, needed a restart. | The files were read once. | `ca_file` is read for each pool, and the key's provider is rebuilt when its file changes. | `trusts_a_self_signed_certificate_only_from_the_current_ca_file`, `signs_with_the_current_key_of_its_credentials_file` |
| Certificates from PostgreSQL's manual were refused. | webpki has neither X.509 version 1 nor common names. | `leafsign-trust` verifies a direct issuer itself, and matches a common name if there are no alternative names. It refuses both under name constraints. | `verifies_the_issuer_and_the_name`, `store_certificate_needs_only_a_common_name` |
| Of two stores on one host, one certificate hid the other's expiry. | The latest handshake with any port counted. | Each port is checked, and the host's series has the earliest expiry. | `store_certificate_metric_has_the_earliest_expiry_of_a_host_s_ports` |
| The expiry metric kept a renewed certificate's old date. | A kept connection has no handshake. | A replica opens one more every 5 s. | `store_certificate_metric_follows_a_renewal`, `store_certificate_metric_follows_an_early_renewal` |
| The probe never passed at one write per second. | Status 429 made it start over. | It repeats the write after 1 to 2 s. | `probes_pass_at_one_write_per_second` |
| A frozen directory store leaked a thread every 5 s. | A cancelled operation keeps its thread. | Each file has four threads. | `frozen_file_holds_a_bounded_count_of_threads` |
| After an MTU drop without ICMP, a restarted replica never connected. | The TLS handshake needs full-length segments. | Every fourth unanswered attempt sets `TCP_MAXSEG`. | `connects_over_a_path_that_drops_long_segments` |

**Cost.** Each of an issuer's two documents takes its own connection. Every 5 s, each replica makes one more login to a PostgreSQL server, or one more handshake and read at a bucket's. A bucket's silent address fails one request. A link that comes up as its paused peer resumes can keep packets of 1,200 bytes until it reconnects; the loss of throughput was not measured.
