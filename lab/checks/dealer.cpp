#include "lab/checks/dealer.hpp"

namespace seawall::lab::checks {
namespace {

template <class Kind, class... Kinds>
constexpr bool kIsOneOf = (std::is_same_v<Kind, Kinds> || ...);

}  // namespace

void Dealer::add(const history::Record& record) {
  using namespace history;  // NOLINT(google-build-using-namespace)
  std::visit(
      [&]<class Kind>(const Kind& value) {
        if constexpr (kIsOneOf<Kind, Attempt, Connection, Receipt>) demand_.add(value);

        if constexpr (kIsOneOf<Kind, Request, Attempt, Connection>) {
          give_to(machine_, record);
        } else if constexpr (kIsOneOf<Kind, ClientPacket, Leak>) {
          give_to(value.client_machine, record);
        } else if constexpr (kIsOneOf<Kind, Receipt>) {
          add_receipt(record);
        } else if constexpr (kIsOneOf<Kind, Setup, Coverage, Milestone, Fault, Announcement, SiteLoad,
                                      BotActivity, Bans>) {
          give_to_all(record);
        } else {
          give_to(0, record);
        }
      },
      record);
}

/// Two receipts of one request meet at one part, and so do all the arrivals at one origin. Those go to the
/// last parts, since the first has more to do.
void Dealer::add_receipt(const history::Record& record) {
  const auto& receipt = std::get<history::Receipt>(record);
  give_to(receipt.sender == history::Sender::client ? receipt.client_machine : receipt.request, record);
  give_to(parts_ - 1 - receipt.origin % parts_,
          history::Arrival{receipt.at, receipt.request, receipt.origin});
}

void Dealer::finish() {
  for (const history::Demand& counts : demand_.counts()) give_to_all(counts);
}

void Dealer::give_to_all(const history::Record& record) {
  for (int part = 0; part < parts_; ++part) give_(part, record);
}

}  // namespace seawall::lab::checks
