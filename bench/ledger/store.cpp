#include "bench/ledger/store.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/unique_fd.hpp"
#include "ledger/storage/index.hpp"
#include "ledger/storage/log_store.hpp"
#include "ledger/voter/voter_thread.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::bench {
namespace {

using namespace ledger;
using namespace ledger::storage;

void drop_from_page_cache(const Path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const UniqueFd file(check_errno(::open(entry.path().c_str(), O_RDONLY), "open a file of the store"));
    ::fdatasync(file.get());
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

/// Nanoseconds for each of so many keys that were never stored.
double time_new_keys(const Index& index, std::uint64_t first, std::uint64_t count) {
  const Instant start = Clock::now();
  for (std::uint64_t number = first; number < first + count; ++number) {
    index.prefetch(hash_of(key_number(number + 8)));
    index.find(hash_of(key_number(number)), [](Position) { return false; });
  }
  return to_seconds(Clock::now() - start) * 1e9 / count;
}

/// The keys are as a voter copies them, with one record each. The last have answers, so that the journals to
/// be read are as long as they get. It dies just as a generation has ended.
[[noreturn]] void fill_and_die(const Path& directory, std::uint64_t keys) {
  const LogStore::Options limits;
  LogStore store(directory);
  Book book(store, 1, 24h, Clock::now());
  const std::string answer(700, 'a');
  for (std::uint64_t number = 0;; ++number) {
    const bool has_answer = number + 2 * limits.generation_records >= keys;
    book.prefetch(key_number(number + 8));
    book.apply({.key = key_number(number), .state = has_answer ? State::answered : State::done}, answer,
               Via::log);
    if (number % 16'384 != 0) continue;
    const BlobId before = store.blobs_end();
    book.set_time(Clock::now());
    if (book.head_is_due()) book.rewrite_open_keys({});
    book.commit();
    if (!has_answer) store.expire(0, store.blobs_end());
    if (number >= keys && store.blobs_end() - before > limits.generation_bytes) ::raise(SIGKILL);
  }
}

}  // namespace

double resident_bytes() {
  double all_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> all_pages >> resident_pages;
  return resident_pages * ::sysconf(_SC_PAGESIZE);
}

// Without their records, which would take 200 GB for a billion.
void measure_index(std::uint64_t keys, Figures& figures) {
  const TempDirectory folder;
  const std::unique_ptr<Disk> disk = disk_at(folder.path());
  const double resident_before = resident_bytes();
  const Jobs jobs;
  Index index(*disk, 1, jobs);
  const auto maintain = [&] {
    std::vector<IndexFile::Ptr> unwanted;
    index.maintain(0, UINT64_MAX, unwanted);
    for (const IndexFile::Ptr& file : unwanted) disk->remove(file->name());
  };

  const std::uint64_t each = LogStore::Options().generation_records / 2;
  std::vector tables(6, Memtable(0));
  for (Memtable& table : tables) {
    for (std::uint64_t record = 0; record < 2 * each; ++record)
      table.append(std::array{Record{key_number(record / 2)}});
  }
  double most_resident = 0;
  for (std::uint64_t first = 0; first < keys; first += each) {
    std::vector<IndexEntry> entries(each);
    for (std::uint32_t number = 0; number < each; ++number)
      entries[number] = {hash_of(key_number(first + number)), 2 * number};
    index.add(IndexFile::write(*disk, 1, {2 * first, 2 * (first + each)}, std::move(entries)));
    maintain();
    most_resident = std::max(most_resident, resident_bytes());
  }
  for (; index.is_merging(); maintain()) std::this_thread::sleep_for(10ms);
  const double resident = resident_bytes() - resident_before;

  std::uint64_t missed = 0;
  for (std::uint64_t number = 0; number < keys; number += keys / 100'000 + 1) {
    bool found = false;
    index.find(hash_of(key_number(number)),
               [&](Position position) { return found = position == 2 * number; });
    missed += found ? 0 : 1;
  }
  const double cached_ns = time_new_keys(index, 2 * keys + each, 5'000'000);
  drop_from_page_cache(folder.path());
  fmt::print(stderr,
             "ledger: {} index files, {:.1f} B of disk a key, at most {:.2f} B of memory; a new key takes "
             "{:.0f} ns, "
             "or {:.0f} with no page cached\n",
             index.file_count(), 1.0 * index.size_bytes() / keys, (most_resident - resident_before) / keys,
             cached_ns, time_new_keys(index, 2 * keys + each + 5'000'000, 2'000'000));
  figures.at_most("ledger_memory_bytes_per_key", resident / keys, 12);
  figures.at_most("ledger_sampled_keys_not_in_index", missed, 0);
}

void measure_recovery(std::uint64_t keys, Figures& figures) {
  const TempDirectory folder;
  const pid_t writer = check_errno(::fork(), "fork");
  if (writer == 0) fill_and_die(folder.path() / "store", keys);
  ::waitpid(writer, nullptr, 0);
  drop_from_page_cache(folder.path() / "store");

  constexpr NodeId kSelf{0};
  constexpr std::uint64_t kSamples = 100;
  std::promise<std::string> reply;
  const Instant start = Clock::now();
  VoterThread voter(kSelf, folder.path(), false, {24h, 24h},
                    [&](Letters letters) { reply.set_value(std::move(letters.at(0).bytes)); });
  while (voter.status().is_opening) std::this_thread::sleep_for(1ms);
  voter.deliver(kSelf, wrap(Kind::roster, roster_with({{}, {{{1}, 1, {{kSelf, voter.status().run}}}}})));
  std::string batch = header_for(Kind::batch);
  put(batch, BatchHead());
  for (std::uint64_t sample = 1; sample <= kSamples; ++sample) {
    put_item(batch, {.key = key_number(sample * keys / kSamples),
                     .number = sample,
                     .stamp = {1},
                     .request = Request::claim});
  }
  voter.deliver(kSelf, batch);
  const std::string votes = reply.get_future().get();
  figures.at_most("ledger_s_from_crash_to_voting", to_seconds(Clock::now() - start), 10);

  std::string_view rest = unwrap(votes)->body;
  take<ReplyHead>(rest);
  std::uint64_t noes = 0;
  for (; const auto vote = take<Vote>(rest); take_item(rest)) noes += vote->kind == Vote::Kind::no ? 1 : 0;
  figures.at_most("ledger_sampled_keys_lost_in_crash", kSamples - noes, 0);
}

}  // namespace seawall::bench
