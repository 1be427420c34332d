# probes-14: One far-future stamp in a file failed the replay

State: fixed.

Found by a model tester. The probe exited 1, and later time was never closed.

**Cause.** The end of a file was its highest stamp, borne out or not.

**Fix.** A stamp that lies over 30 s beyond both the frame after it and all that was confirmed does not count as reached. One that is the file's very last frame still does, since nothing contradicts it.

**Test.** `FileSealing.EndsAtItsLastFrameThoughOneStampLayFarAhead`.
