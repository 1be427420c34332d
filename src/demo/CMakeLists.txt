sojourn_module(demo USES emulator launch)
