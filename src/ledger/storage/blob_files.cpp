#include "ledger/storage/blob_files.hpp"

namespace seawall::ledger::storage {

constexpr std::uint64_t kLargeAgeFactor = 8;

BlobFiles::BlobFiles(const Disk::Listing& listing) {
  for (const auto& [name, size] : listing) {
    for (Kind* kind : {&journals_, &large_}) {
      if (const auto generation = number_in(name, kind->name)) add(*kind, *generation, size);
    }
  }
}

void BlobFiles::add(const JournalWriter& ended) {
  add(journals_, ended.generation(), ended.size());
  if (ended.large_size() > 0) add(large_, ended.generation(), ended.large_size());
}

void BlobFiles::add(Kind& kind, Generation generation, std::uint64_t size) {
  kind.sizes[generation] = size;
  bytes_ += size;
}

void BlobFiles::drop_oldest(Kind& kind, std::vector<std::string>& unwanted) {
  const auto oldest = kind.sizes.extract(kind.sizes.begin());
  unwanted.push_back(file_name(kind.name, oldest.key()));
  bytes_ -= oldest.mapped();
}

void BlobFiles::expire(Generation end, std::vector<std::string>& unwanted) {
  for (Kind* kind : {&journals_, &large_}) {
    while (!kind->sizes.empty() && kind->sizes.begin()->first < end) drop_oldest(*kind, unwanted);
  }
}

void BlobFiles::evict(std::uint64_t bytes, Generation end, std::vector<std::string>& unwanted) {
  const auto age_of = [&](const Kind& kind) -> std::uint64_t {
    return kind.sizes.empty() ? 0 : end - std::min(end, kind.sizes.begin()->first);
  };
  for (const std::uint64_t before = bytes_;
       before - bytes_ < bytes && age_of(journals_) + age_of(large_) > 0;)
    drop_oldest(kLargeAgeFactor * age_of(large_) >= age_of(journals_) ? large_ : journals_, unwanted);
}

}  // namespace seawall::ledger::storage
