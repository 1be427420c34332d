# desk-15: A mirror to a site that gets nothing else read as 100% loss

State: fixed.

Found by a model tester. The far tap had seen no bare packet, so it alone opened the mirror.

**Fix.** That of [rematch-3](rematch-3.md): a mirror that holds none of the tap's lanes cannot be its feed.

**Test.** `test_a_mirror_to_a_site_that_gets_nothing_else_is_delivered`.
