// The design that lost to proxy/tls/records: OpenSSL's session kept for the life of a connection. This
// measures the server's side of both, in memory and by turns. journal/decisions/tls/tls-records.md has the
// figures.
#include <openssl/ssl.h>

#include <deque>

#include "base/error.hpp"
#include "lab/traffic/tls/client.hpp"
#include "proxy/tls/handshake.hpp"
#include "tests/proxy_support/peers.hpp"

using namespace seawall;
using namespace seawall::proxy;

namespace {

constexpr int kRounds = 20;
constexpr int kPerRound = 500;

class LibrarySession {
 public:
  explicit LibrarySession(TlsSession session) : session_(std::move(session)) {
    SSL_CTX_set_keylog_callback(SSL_get_SSL_CTX(session_.get()), nullptr);
    SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
    SSL_set_read_ahead(session_.get(), 1);
    BIO_up_ref(in());
    BIO_up_ref(out());
    SSL_set_bio(session_.get(), in(), out());
  }

  /// Answers any data with `answer`.
  void serve(std::string_view bytes, std::string_view answer, std::string& sent) {
    std::array<char, 16384> data;
    BIO_write(in(), bytes.data(), static_cast<int>(bytes.size()));
    if (SSL_read(session_.get(), data.data(), data.size()) > 0)
      SSL_write(session_.get(), answer.data(), static_cast<int>(answer.size()));
    sent.resize(BIO_ctrl_pending(out()));
    BIO_read(out(), sent.data(), static_cast<int>(sent.size()));
  }

 private:
  static BIO* in() {
    static BIO* const bio = BIO_new(BIO_s_mem());
    return bio;
  }
  static BIO* out() {
    static BIO* const bio = BIO_new(BIO_s_mem());
    return bio;
  }

  TlsSession session_;
};

class KeysOnly {
 public:
  explicit KeysOnly(TlsSession session) : handshake_(std::make_unique<Handshake>(std::move(session))) {}

  void serve(std::string_view bytes, std::string_view answer, std::string& sent) {
    if (handshake_) {
      if (handshake_->advance(bytes, sent) != Handshake::Step::done) return;
      records_.emplace(handshake_->terms(), handshake_->secrets());
      handshake_.reset();
    }
    std::string data;
    records_->receive(bytes, data, sent);
    if (!data.empty()) std::ignore = records_->send(answer, sent);
  }

 private:
  std::unique_ptr<Handshake> handshake_;
  std::optional<Records> records_;
};

template <class Session>
class Variant {
 public:
  Variant(std::string name, const test::Identity& identity, lab::traffic::tls::Context& clients,
          std::function<void(SSL*)> adjust)
      : name_(std::move(name)),
        clients_(clients),
        adjust_(std::move(adjust)),
        context_(TlsContext::for_clients(identity.certificate, identity.key, "",
                                         std::string(kTicketKeyBytes, 'k'))) {}

  void connect() {
    for (int i = 0; i < kPerRound; ++i) {
      std::string up;
      lab::traffic::tls::Client& client = ends_.emplace_back(clients_, up);
      timed(handshake_us_, [&] {
        TlsSession session = context_.new_session();
        adjust_(session.get());
        sessions_.emplace_back(std::move(session));
      });
      for (int flight = 0; flight < 2; ++flight) exchange(sessions_.back(), client, up, handshake_us_);
    }
  }

  void ask() {
    for (int i = 0; i < kPerRound; ++i) {
      const size_t which = random_() % sessions_.size();
      std::string up;
      ends_[which].send(std::string(600, 'q'), up);
      if (exchange(sessions_[which], ends_[which], up, request_us_) != answer_) throw Error("a wrong answer");
    }
  }

  void print() const {
    fmt::print("{}: {:.0f} µs a handshake, {:.2f} µs a request\n", name_,
               handshake_us_ / (kRounds * kPerRound), request_us_ / (kRounds * kPerRound));
  }

 private:
  static void timed(double& total_us, const auto& work) {
    const Instant began = Clock::now();
    work();
    total_us += to_seconds(Clock::now() - began) * 1e6;
  }

  std::string exchange(Session& session, lab::traffic::tls::Client& client, std::string& up,
                       double& total_us) {
    std::string down;
    std::string data;
    timed(total_us, [&] { session.serve(up, answer_, down); });
    up.clear();
    client.receive(down, data, up);
    return data;
  }

  std::string name_;
  lab::traffic::tls::Context& clients_;
  std::function<void(SSL*)> adjust_;
  TlsContext context_;
  std::deque<Session> sessions_;
  std::deque<lab::traffic::tls::Client> ends_;
  std::string answer_ = std::string(700, 'a');
  Random random_{1};
  double handshake_us_ = 0;
  double request_us_ = 0;
};

void use_clients_order(SSL* session) {
  SSL_clear_options(session, SSL_OP_CIPHER_SERVER_PREFERENCE);
}

void compare(auto&&... variants) {
  for (int round = 0; round < kRounds; ++round) (variants.connect(), ...);
  for (int round = 0; round < kRounds; ++round) (variants.ask(), ...);
  (variants.print(), ...);
}

}  // namespace

int main() {
  const test::Identity identity("pay.example");
  const TempDirectory folder;
  write_file(folder.path() / "authority", identity.certificate);
  lab::traffic::tls::Context clients(folder.path() / "authority", "pay.example");
  compare(Variant<LibrarySession>("OpenSSL's session, AES-256", identity, clients, use_clients_order),
          Variant<KeysOnly>("keys only, AES-256", identity, clients, use_clients_order),
          Variant<KeysOnly>("keys only, AES-128", identity, clients, [](SSL*) {}),
          Variant<KeysOnly>("keys only, AES-128, no ticket", identity, clients,
                            [](SSL* it) { SSL_set_num_tickets(it, 0); }));
}
