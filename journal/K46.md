# K46: A leap-smearing source is not detected

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A leap-smearing source is not detected. After `iburst`, chrony's source counts as lost until its next poll, so holdover applies and `doctor` fails.

No fix has been tried since.
