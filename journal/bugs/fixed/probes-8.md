# probes-8: A tap with one leg down read as 100% loss after a restart, or when the leg vanished

State: fixed.

Found by a model tester.

**Cause.** `Underlay` counted a member as down only if this run had seen it up, and forgot one that was deleted.

**Fix.** Any member that is down blinds the tap. One that was deleted does so until another joins. The log says how to end either.

**Cost.** A bridge or bond with a spare port that is down vouches for nothing until the port is taken out. A probe that starts after a leg has been deleted cannot know of it, and is like any one-way tap (K106).

**Test.** `LiveLegs.OneThatIsDownAtTheStartOrVanishesBlindsTheTapButOneTakenOutDoesNot`.
