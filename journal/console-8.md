# console-8: Hold drops the newest incidents

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- On the default day, Hold at 01:48:35 moved the end back to 01:45:00, and left out 6 of 11.
