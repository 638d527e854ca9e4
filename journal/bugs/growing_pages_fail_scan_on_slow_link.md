# Through a proxy on a link of 800 kbit/s, a scan grows its pages until it fails

Case: `growing_pages_fail_scan_on_slow_link`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** plain use. The client's only endpoint is a proxy, and its downlink carries 100 kB/s. `ScanAll` or `scan_items` reads 7,000 keys of 100 bytes with default options.

**Promise:** READ-4 and CLIENT-26, in spirit. client/page_limit.go:7 claims that a grown page stays "well within AttemptTimeout on a slow link". The manual's only remedy is to raise that timeout, although the caller asked for no large transfer.

**Observed:** both clients failed with `timeout` after 2,100 keys, in 3 of 3 runs. The control, with pages of 100 items over the same link, returned all keys. The code was the same in 0.2.0.

**Cause:** Scans and histories grew their pages to 1 MiB by size alone, and each retry asked for the same page.

**Fix:** In Go and Python, a page grows only to what the last page's speed carries in a third of the attempt timeout. A grown page that times out is replaced by one of 100 items.

**Test:** The case.

**Cost and limits:** An iteration that loses the cluster fails after up to two timeouts. Java, TypeScript and `ledgerkv scan` keep their fixed pages of 1,000 items.
