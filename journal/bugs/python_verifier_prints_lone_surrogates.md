# The Python verifier printed binary values as lone surrogates

Case `python_verifier_prints_lone_surrogates`. It was a model's lead.

**How it showed.** The receipt of the bytes `ff fe 80` gave `"value": "\udcff\udcfe\udc80"`. That is no valid Unicode, so other JSON parsers can refuse or replace it.

**Cause.** The verifier decoded with `surrogateescape`. System keys, which start with the byte `ff`, were affected too.

**Fix.** A field that is not UTF-8 gets the suffix `_base64`, as in the output of `ledgerkv`.

**Test.** `tests/TestPythonVerifierPrintsBinaryValuesAsBase64`.

**Cost.** A program that decoded the surrogates, which no page of the docs described, must read the new fields.
