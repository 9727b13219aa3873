// What one caller may make a server hold. Each has its own, so a reader cannot use up a writer's.
#pragma once

#include <map>
#include <memory>
#include <string>

namespace seawall::http {

class Allowance {
  using Ledger = std::map<std::string, size_t>;

 public:
  /// A part of a caller's allowance, given back when it goes.
  class Share {
   public:
    Share(const Allowance& allowance, const std::string& caller)
        : ledger_(allowance.held_), total_((*ledger_)[caller]), limit_(allowance.limit_) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { total_ -= size_; }

    /// False, and no change, if the caller would be over its limit. A caller's only share may have any size.
    [[nodiscard]] bool resize(size_t size) {
      const size_t others = total_ - size_;
      if (others > 0 && others + size > limit_) return false;
      size_ = size;
      total_ = others + size;
      return true;
    }

   private:
    std::shared_ptr<Ledger> ledger_;
    size_t& total_;
    size_t limit_;
    size_t size_ = 0;
  };

  explicit Allowance(size_t limit) : limit_(limit) {}

 private:
  size_t limit_;
  std::shared_ptr<Ledger> held_ = std::make_shared<Ledger>();
};

}  // namespace seawall::http
