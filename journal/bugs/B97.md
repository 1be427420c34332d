# B97: A reader amid a stalled crowd waits, and a probe's first start needs its name server

State: no fix for the reader. The first start is fixed.

From the project's own list, as what [K66](fixed/K66.md) and [ledger4-3](fixed/ledger4-3.md) left.

**The reader.** Until it is answered, its request is the same as its crowd's, from the same address. It costs time only. `Routes.WithNoRoomNoCrowdKeepsANewReaderWaiting` covers every reader that can be told apart.

**The first start.** Another fix had mended it. Each batch marks which collectors' traffic it leaves out, and only flows that two probes treat differently are doubted. A probe with no addresses yet thus measures all but Sojourn's own reports.

**Test.** `OwnTraffic.AProbeThatFirstStartsWithNoNameServerMeasuresAllOtherFlows`.
