# console-7: an incident's "Flows hit" loses the carrier and the site

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Steps:** in `many-troubles.toml`, click it on "carrier-a: to and from north".
- **Got:** the list is led by south → east on carrier-b.
