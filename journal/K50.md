# K50: Incidents are missed

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Incidents are missed: 11 of 143 on thin paths (`incidents_bench 24 40 10`), under the 95% asked, and 2 of 429 otherwise. Loss under 0.5%, outages of under 4 samples, delay between loose clocks, and bad clocks on paths with a sourceless probe are never listed.

No fix has been tried since.
