# `audit verify` had a size limit, and `verify` printed too low a generation

**Found by** model-made reviews of earlier releases.

## `audit verify`

It kept the spent leaves as ranges in memory, and failed above 4 million. A valid log with that many leases could not be verified at all.

At that count it now writes the ranges to a temporary file as a sorted run, and merges the runs at the end. A larger constant would only have moved the limit. A leaf that two runs share is reported with its key and index, but without a line number.

**Test.** `finds_exactly_the_reused_leaves_among_more_ranges_than_its_memory_holds`, with room for four ranges

## `verify`

It counted the generation from the one that created the key. A leaf's index shows only that difference: a key of generation 0 and one of generation 3 can make the same signature. So no offline check can know more than its caller says, and `--key-generation` now says it. Without the option, the output is still a true lower bound.

**Test.** `verify_reports_the_generation_of_the_leaf`
