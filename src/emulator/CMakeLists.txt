sojourn_module(emulator USES packet results)
