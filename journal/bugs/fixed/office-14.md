# office-14: A follower on a slow link that fell a page behind never got another row

State: fixed.

A model tester found it, at 512 kb/s. A page of 10,000 rows outlasted the 40 s that it was given, and was asked for again.

**Fix.** Each failed request quarters the page, and each quick one doubles it again. No cost.

**Test.** `test_a_follower_asks_for_less_where_large_pages_never_arrive`.
