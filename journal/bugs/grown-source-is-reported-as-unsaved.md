# A Rust put whose source grew after a lost answer was reported as not saved

**How it showed.** Rust and Go each had their own rules for a write's outcome, and a reading found two
differences. Go did not know a completion's `SourceChanged`, which it cannot get today. Rust took every
`KeyReused` for the key's result, where O-14 says that it settles nothing if the source was read again.

**Cause.** Rust compares each attempt's bytes with the earlier ones', so its rule looked safe. But a source
that has grown from a whole number of blocks passes that check. If the first attempt was saved and its
answer lost, the second was told `KeyReused`, and the caller that nothing had been saved.

**Fix.** Both clients now ask what the last answer says of the key, in the same three words, and both are
tested against [one table](../../docs/spec/vectors/outcomes.json). Neither reads the table when it runs,
since a few lines of code are plainer than an interpreter.

**Test.** `p2_b_a_source_that_grew_after_a_lost_answer_is_not_reported_as_unsaved`.

**Topic:** In the clients and commands.
