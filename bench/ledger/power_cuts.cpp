// A writer to be killed by real power cuts. What it stores at each position is fixed, so a restart can check
// every byte. Generations are short, so that cuts fall among archiving, merging and deleting too.
#include <fstream>

#include "bench/ledger/store.hpp"
#include "ledger/storage/log_store.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::bench {
namespace {

using namespace ledger;
using namespace ledger::storage;

constexpr Position kKeptKeys = 500'000;
constexpr Position kKeptAnswers = 100'000;

std::string answer_for(Position position) {
  Random random(position, "answer");
  return fmt::format("{:{}}", position, 1 + random.below(random.chance(0.002) ? 100'000 : 1000));
}

Record record_for(Position position, BlobId blob) {
  Record record{key_number(position), blob};
  record.fields.fill(position % 251);
  return record;
}

void check(Store& store, const std::string& head, Position confirmed) {
  const Position end = store.end();
  if (end < confirmed) throw Error("LOST: {} keys were confirmed, and it has {}", confirmed, end);
  if (head != std::to_string(end)) throw Error("LOST: it has {} keys, and the head for {}", end, head);
  for (Position position = end - std::min(end, kKeptKeys); position < end; ++position) {
    const Group group = store.find(key_number(position));
    if (group.size() != 1 || group[0].fields != record_for(position, kNoBlob).fields)
      throw Error("LOST: key {}", position);
    if (position + kKeptAnswers >= end && store.read_blob(group[0].blob) != answer_for(position))
      throw Error("LOST: answer {}", position);
  }
  if (!store.find(key_number(end)).empty())
    throw Error("WRONG: it has key {}, which it never committed", end);
}

}  // namespace

void check_and_write(const Path& directory, const Path& witness, double seconds) {
  Position confirmed = 0;
  std::ifstream(witness) >> confirmed;
  LogStore store(disk_at(directory), {.generation_records = 4000});
  check(store, store.open().value_or("0"), confirmed);
  fmt::print(stderr, "ok: {} keys were confirmed, and it has {}\n", confirmed, store.end());

  std::ofstream(witness, std::ios::app).flush();
  std::fstream notes(witness);
  Random random(store.end());
  for (const Instant stop = Clock::now() + from_seconds(seconds); Clock::now() < stop;) {
    const Position started = store.end();
    for (std::uint64_t count = 1 + random.below(400); count > 0; --count)
      store.append(std::array{record_for(store.end(), store.append_blob(answer_for(store.end())))});
    store.finish_commit();
    if (!(notes.seekp(0) << started << '\n').flush()) throw Error("cannot write {}", witness.string());
    const Position end = store.end();
    store.set_head(std::to_string(end));
    if (end > kKeptKeys) store.expire(end - kKeptKeys, store.read(end - kKeptAnswers, 1)[0].blob);
    store.start_commit();
  }
}

}  // namespace seawall::bench
