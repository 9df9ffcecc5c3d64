# Fresh simulator seeds after the generations

The 100,000 seeds from 300000000 ran on commit 40b0a547, except the 5,000 from 300060000, which ran on b0945751. None reported a reused leaf or a wrong answer.

**One run never ended.** A restore asked a replica for records beyond the end of its archive, and `scan_records` looped on empty reads. Release 0.4.0 has the same loop.
The scan now fails there (`finds_no_placeholder_after_the_end_of_the_archive`), and those 5,000 seeds then finished. The simulator has no timeout per seed; a debugger found the loop.

**25 seeds failed the check of progress,** against 10 of 100,000 for [release 0.4.0](release-0.4.0.md#simulator). They are not diagnosed. Several end with a damaged record, or with a detached replica after a restore.

| expected remedy | seeds |
|---|---|
| `NoOperator` | 300004823, 300019498, 300028948, 300041646, 300052476, 300053376, 300057921, 300069586, 300074039, 300092553, 300098171 |
| `Restore` | 300014847, 300019163, 300035018, 300035099, 300047591, 300051752, 300055010, 300059862, 300063323, 300064130, 300074195, 300078731, 300079777, 300088451 |
