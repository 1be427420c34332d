#include "fakes/fixture.h"

#include <filesystem>
#include <fstream>

namespace sojourn::fakes {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(const std::string& name) { return fs::path("tests/fixtures") / name; }

}  // namespace

void load_fixture(const std::string& name, Disk& disk) {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder_of(name))) {
    if (entry.is_directory()) continue;
    std::ifstream in(entry.path(), std::ios::binary);
    const auto file = or_throw(disk.create(entry.path().lexically_relative(folder_of(name))));
    or_throw(file->append(Bytes(std::istreambuf_iterator<char>(in), {})));
    or_throw(file->sync());
  }
}

void save_fixture(const std::string& name, Disk& disk) {
  if (fs::exists(folder_of(name))) throw std::runtime_error(name + " exists; give the new fixture another name");
  for (const FileInfo& file : or_throw(disk.list(""))) {
    const fs::path path = folder_of(name) / file.name;
    fs::create_directories(path.parent_path());
    std::ofstream(path, std::ios::binary) << text_of(or_throw(or_throw(disk.open(file.name))->read(0, file.size)));
  }
}

}  // namespace sojourn::fakes
