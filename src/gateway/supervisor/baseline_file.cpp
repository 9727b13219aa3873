#include "gateway/supervisor/baseline_file.hpp"

#include <fstream>

#include "admission/fairness/gossip.hpp"

namespace seawall::gateway {

constexpr Duration kSavePeriod = 20s;
/// An older file shows another time of day, and would keep the gateway from taking a peer's baseline.
constexpr Duration kGreatestAge = 10min;

BaselineFile::BaselineFile(Loop& loop, Path file, admission::Histories& histories)
    : file_(loop, std::move(file), 0600),
      histories_(histories),
      saving_(loop, kSavePeriod, [this](Instant now) { save(now); }) {
  load();
}

void BaselineFile::load() {
  std::error_code error;
  const auto written = last_write_time(file_.path(), error);
  if (error || std::chrono::file_clock::now() - written > kGreatestAge) return;
  std::ifstream stream(file_.path(), std::ios::binary);
  if (admission::News saved; saved.ParseFromIstream(&stream))
    admission::learn(saved, histories_, Clock::now());
}

// The sources go with it, or all who were known would look like a crowd of strangers.
void BaselineFile::save(Instant now) {
  if (histories_.baseline.is_settled())
    file_.save(admission::whole_histories(histories_, now).SerializeAsString());
}

}  // namespace seawall::gateway
