# K85: README's "Lost means lost" and "Every delay has an error bound" are unqualified, against groups B and C. One-way traffic with no source has no bound at all

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0. README's "Lost means lost" and "Every delay has an error bound" are unqualified, against groups B and C. One-way traffic with no source has no bound at all. CHANGELOG.md's 0.5.0 lists nothing as still wrong.

The README's promises now point to its known issues.
