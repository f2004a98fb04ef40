# The repeat of a private put was saved in a public bucket

**Who found it, and how it showed.** An independent test of the admitted limits. The repeat's head came while its key had a receipt,
and its body after that had expired. The bucket had been published meanwhile.

**Cause.** The front let the ACL pass because the key had a result, and then sent an ordinary put.

**Fix.** Such a put has a key that is bound to no bucket (`Key::only_to_replay`), so it can get a result, and never write. It costs
nothing.

**Test.** The finder's script. `test_a_private_put_is_not_saved_as_public_once_its_receipt_has_expired` in
`testing/interop/test_withdrawals.py`.

It fails at `195dfb0a` if it is given an `Idempotency-Key`, since that release ignored an SDK's id.

**Topic:** In gateways and the S3 front.
