# A deletion that an S3 server answered with 200 counted as failed

A lead of a model tester, without a script.

**How it showed.** Against a mock server, `DeleteObject` returned "HTTP status 200".

**Cause.** The library accepts only 204.

**Fix.** The transport converts a 200 without a body. It fails one with the page of a proxy, which the new test showed to count as a deletion.

**Test.** `objectstore/TestS3DeleteAcceptsStatus200WithoutABody`.

**Cost.** None.
