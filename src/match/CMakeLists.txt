sojourn_module(match USES clock TESTS_USE analyze emulator)
