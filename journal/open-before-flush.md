# A range opens before its flush

A range used to open only after the flush of its replay, and held its replay memory until then. After a rack's loss the flush took 0.9 s of a median owner's 6 s, and other recoveries waited for that memory.

The manifest now names the closed log up to its committed LSN, and a copy of the later records in the owner's log.
