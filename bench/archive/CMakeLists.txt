sojourn_module(archive_load USES analyze emulator io samples store CLI11::CLI11)
