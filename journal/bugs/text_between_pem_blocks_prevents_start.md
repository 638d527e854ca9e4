# Text between PEM blocks made an intact file invalid

Case: `text_between_pem_blocks_prevents_start`. Found by a model tester; a regression of 1f85c08f.

**How it showed.** A node did not start with `friendlyName: BACKEND CERTIFICATE` above its certificate.

**Cause.** The pattern for a damaged boundary matched its words anywhere in a line.

**Fix.** In Go and Python, the words need a known label, and adjacent dashes or a line of their own.

**Test.** `textfile/TestTextBetweenPEMBlocksIsIgnored`, `FuzzNormalizePEM`, `python/tests/test_pem.py`.

**Cost.** A block of another type, such as a CRL, that has lost its BEGIN line is ignored.
