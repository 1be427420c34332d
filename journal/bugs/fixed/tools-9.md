# tools-9: An empty `keys.txt` let a replaced key in again

State: fixed.

Found by a model tester.

**Cause.** A process took whatever list it could open in place of the one it had.

**Fix.** It keeps every key that it has ever read as replaced.

**Left.** A process that starts on an emptied list knows of none.

**Test.** `TlsTransportTest.ShutsOutAReplacedKeyButNotARenewedOne`.
