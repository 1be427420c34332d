sojourn_module(probe_benchmarks USES emulator probe)
