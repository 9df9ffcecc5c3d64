# The manual, by reader

## Problem

The manual had 28 pages in one directory, and no page for a first run. Its sentences were compressed, and used *mark*, *head* and *seal* before defining them. A model-made review could not follow the README's known issues. One page covered keys, teams, tokens, logins and the audit log.

## Choice

The pages are grouped by reader, and each user's page serves one task. Getting started, the glossary, the limits and the known issues are new pages. The README and the pages for users grew from 13514 to 19954 words.

Each term of the glossary is a heading. A table would be shorter, but a link cannot point at a row.

To find lost facts, every code span and number of the old pages was searched for in the new ones. Thirteen were missing. Twelve were rewordings, and one was a figure that the performance page still has. That search cannot find a lost sentence that has neither.

## Checking links

| option | result |
|---|---|
| A Markdown parser of our own | Not built: it would have to copy the rules for anchors. |
| lychee, offline | It checks paths and anchors in under a second, but does not see a page that an error message names. |
| lychee, and a script that turns those names into links | Chosen: `scripts/check_links.py`. It also checks a heading that a message quotes. |

## What the checks found

Most commands of the users' pages ran against `leafsign dev`, and none differed from its description. The OIDC logins, `sign --wait`, `audit tail --follow`, the Python and Rust examples, and the steps for devices did not run.

Two lists were incomplete. The API page lacked `prebuilt_leaves`, which the OpenAPI document has. The changelog did not say that `cluster refill-stores` lost `--old-store` and `--abandon-store` too, which a comparison of every `--help` with that of 0.4.0 showed.
