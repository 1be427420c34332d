# lanes-14: On a lane of one-packet flows, a few strays the other way hide real loss

State: no fix.

Found by a model tester. Three packets a second from b's subnets that pass no tap of b's made 2% loss towards b `inconclusive`.

**Why not.** A tap that leaks 2% gives the same captures, and the strangers are the sign of it ([K18](fixed/K18.md)). A packet is lost only if the tap is shown to have been watching.

**Test.** `test_the_captures_are_the_same[strays among lone flows]`.
