# keeper-5: after a restore, spooled time was judged under the backup's carriers

State: fixed.

A model tester found it. The former carrier was `breached` for the new one's loss. Cause, fix and test are [keeper-1](keeper-1.md)'s.

If `recover` is given an outdated file, or the collectors have worked on before a witness came, that file's carriers count until the next `apply`.
