// The ledger's files, damaged in any way: each read is right or refused. Then a commit that has a good
// checksum and any content, which need only not crash.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "ledger/storage/recovery.hpp"
#include "tests/ledger/storage/exercise.hpp"

using namespace seawall;
using namespace seawall::ledger::storage;

namespace {

struct Original : Exercise {
  Original() : Exercise(1) {
    spdlog::set_level(spdlog::level::off);
    kept_records = 60;
    reopen();
    for (int steps = 0; steps < 30; ++steps) step();
  }
};

void damage(SimulatedDisk::Image& image, FuzzedDataProvider& input) {
  const auto file = std::next(image.begin(), input.ConsumeIntegralInRange<size_t>(0, image.size() - 1));
  if (file->first == LastCommit::kName) return;  // losing it and a journal's end is an old disk, not damage
  std::string& bytes = file->second;
  const auto at = input.ConsumeIntegralInRange<size_t>(0, bytes.size());
  const std::string noise = input.ConsumeRandomLengthString(64);
  const auto way = input.ConsumeIntegralInRange(0, 3);
  if (way == 0) bytes.replace(at, noise.size(), noise);
  if (way == 1) bytes.insert(at, noise);
  if (way == 2) bytes.resize(at);
  if (way == 3) image.erase(file);
}

std::string frame_around(const std::string& content) {
  const std::string body = std::string("\3\0\0\0", 4) + content;
  const std::array<std::uint64_t, 2> header{(body.size() + 16) << 32 | 0x6a6c7773,
                                            checksum(std::as_bytes(std::span(body)), place_in(1))};
  return std::string(reinterpret_cast<const char*>(header.data()), sizeof header) + body;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  static const Original original;
  const LogStore::Options options{.jobs = {[] { return true; }}};
  FuzzedDataProvider input(data, size);
  try {
    if (input.ConsumeBool()) {
      SimulatedDisk::Image image = original.disk->image();
      while (input.remaining_bytes() > 0) damage(image, input);
      LogStore store(std::make_shared<SimulatedDisk>(image), options);
      original.open(store).check_all(store, Reference::Blobs::may_be_gone);
    } else {
      const SimulatedDisk::Image image{
          {file_name(kJournalKind, 1), frame_around(input.ConsumeRemainingBytesAsString())}};
      const auto disk = std::make_shared<SimulatedDisk>(image);
      disk->capacity = 256 << 10;  // which bounds the records that it may claim to lack
      LogStore store(disk, options);
      store.open();
      for (Position position = store.begin(); position < store.end(); ++position) {
        const Record record = store.read(position, 1).front();
        store.find(record.key);
        store.read_blob(record.blob);
      }
      store.commit();
    }
  } catch (const DiskError&) {
    return 0;
  }
  return 0;
}
