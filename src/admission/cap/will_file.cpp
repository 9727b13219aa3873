#include "admission/cap/will_file.hpp"

#include <fcntl.h>

#include "base/boot_id.hpp"
#include "base/random.hpp"

namespace seawall::admission {

WillFile::WillFile(Path path, Witness& witness)
    : path_(std::move(path)),
      witness_(witness),
      file_(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)),
      boot_(stable_hash(boot_id())) {
  static_assert(sizeof(Content) <= 4096, "no signal can cut a write within one page short");
  if (::pread(file_.get(), &saved_, sizeof saved_, 0) != sizeof saved_ || saved_.boot != boot_) saved_ = {};
  for (const Witness::Will& will : saved_.wills) {
    if (will.bequest > 0) witness.recall(will);
  }
}

void WillFile::save() {
  Content content{boot_};
  const std::vector<Witness::Will> wills = witness_.wills();
  std::copy_n(wills.begin(), std::min(wills.size(), content.wills.size()), content.wills.begin());
  if (std::exchange(saved_, content) == content) return;
  if (::pwrite(file_.get(), &content, sizeof content, 0) != sizeof content) ::unlink(path_.c_str());
}

}  // namespace seawall::admission
