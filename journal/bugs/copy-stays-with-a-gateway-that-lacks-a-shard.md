# A copy could fail while one gateway was cut off from one shard

**How it showed.** In seed 30401 of [the audit](../runs/audits.md#the-list-of-promises), one
gateway of three was cut off from a shard that is not the root, and a `cp` within the cluster ended as
unknown after 15 s, with a timeout of 10 s. With no other load, 6 and then 4 of 80 copies failed, and none
of 80 puts. This is against promises 85 and 86.

**Cause.** The gateway read the source, kept any error for later, and then looked for the key's result.
If both names were in the lost shard, it waited 8 s for each. So the first attempt used up the call's time.

**Fix.** The gateway looks for the result first, and the first wait that fails ends the attempt. The old
order had a purpose: an earlier attempt can commit, and the source can change, between the two steps.
A refusal and a commit meet the receipt anyway. `SourceChanged` (O-70) was the only answer that did not,
so the gateway now looks once more before it gives that.

**Test.** Without the fix, `a_copy_waits_only_once_for_a_shard_that_its_gateway_has_lost` printed
`a copy: Error { kind: Unavailable, is_in_doubt: true, ...`. With the new order but no second look,
`p3_c_a_copy_gets_the_result_that_its_key_was_given_while_it_waited_for_its_source` printed
`left: Err(SourceChanged)`. The script that showed the bug exits with 0, unchanged.

**Attempt to break it.** On a debug build, 5,354 copies were each sent six times with one key, through
three gateways, while gateways and members were paused again and again. They were onto themselves or
another name, plain, with `based_on` or with a condition on the source, which was replaced or deleted
meanwhile. All answers to one key agreed, but for `Superseded` beside another put. None took effect twice,
and none undid a put. A source bucket that goes between the two steps was only read.

**Cost.** A copy that ends with `SourceChanged` makes one more call to the catalog. A repeat, and the
request that binds a key, no longer read the source.

**Topic:** In the clients and commands.
