# Through a proxy on a link of 800 kbit/s, a scan grows its pages until it fails (open)

Case: `growing_pages_fail_scan_on_slow_link`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. The client's only endpoint is a proxy, and its downlink carries 100 kB/s. `ScanAll` or `scan_items` reads 7,000 keys of 100 bytes with default options.

**Promise:** READ-4 and CLIENT-26, in spirit. client/page_limit.go:7 claims that a grown page stays "well within AttemptTimeout on a slow link". The manual's only remedy is to raise that timeout, although the caller asked for no large transfer.

**Observed:** both clients failed with `timeout` after 2,100 keys, in 3 of 3 runs. The control, with pages of 100 items over the same link, returned all keys. The code was the same in 0.2.0.

**Cause:** client/page_limit.go:17 and python/ledgerkv/_client.py:77 grow the page to about 1 MiB by its size alone. With one endpoint an attempt has a fixed 5 s, so a full page needs about 1.7 Mbit/s. Each retry asks for the same page. `scan_items` has no parameter for the page size.

**Elsewhere:** from reading, `IterateHistory` and `iterate_history` grow the same way, and `ledgerkv scan` always asks for 1,000 items. With several endpoints, the call's 30 s set the limit at about 35 kB/s. Java and TypeScript start at 1,000 items.

**Fix hint:** grow a page only after a fast one, and halve the limit after a timeout, as streams divide their batches.
