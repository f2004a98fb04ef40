# Valid forms were refused, and one that stalled was cut off

**Who found it, and how it showed.** Independent tests of the front and of the admitted limits. A part with a third header, a name with
no quotes or an empty file name got 400. So did a signed form that paused for 25 s at an idle front.

**Cause.** `s3s` reads only the spelling that browsers use. The timeout, which guards shared memory, applied even if none was held or
wanted.

**Fix.** The front parses the parts before the file, and gives them to `s3s` in its spelling. A signed form or document that is late is
cut only if it has shared memory, and another signed request lacks that.

**Cost.** A form's signature is checked once 32 KiB have come, and not 16. A request may wait a second for a stalled one's memory.

**Tests.** `testing/interop/test_forms.py`.

**Topic:** In gateways and the S3 front.
