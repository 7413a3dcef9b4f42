package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Produces numbers whose {@code toString}, which Jackson's generator writes, is their source text.
 * A plain {@link BigDecimal} would turn {@code 1e3} into {@code 1E+3} and drop the sign of a zero.
 */
final class ExactNumberParser extends JsonParserDelegate {
  static final String EXPONENT_ERROR = "The exponent of a number is out of range";

  private static final String NEGATIVE_ZERO_LITERAL = "-0";
  private static final BigInteger NEGATIVE_ZERO =
      new BigInteger("0") {
        @Override
        public String toString() {
          return NEGATIVE_ZERO_LITERAL;
        }
      };

  private final boolean acceptsAnyExponent;

  /**
   * With {@code acceptsAnyExponent}, a number beyond BigDecimal keeps its text and an approximate
   * value.
   */
  ExactNumberParser(JsonParser parser, boolean acceptsAnyExponent) {
    super(parser);
    this.acceptsAnyExponent = acceptsAnyExponent;
  }

  @Override
  public BigDecimal getDecimalValue() throws IOException {
    try {
      return new LiteralDecimal(getText(), getText());
    } catch (NumberFormatException e) {
      if (acceptsAnyExponent) {
        double nearest =
            Math.clamp(Double.parseDouble(getText()), -Double.MAX_VALUE, Double.MAX_VALUE);
        return new LiteralDecimal(Double.toString(nearest), getText());
      }
      throw new JsonParseException(this, EXPONENT_ERROR, e);
    }
  }

  /** Jackson calls this to buffer a token, as before the type property of a polymorphic value. */
  @Override
  public Object getNumberValueDeferred() throws IOException {
    if (hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      return getDecimalValue();
    }
    return isNegativeZero() ? NEGATIVE_ZERO : super.getNumberValueDeferred();
  }

  @Override
  public NumberType getNumberType() throws IOException {
    return isNegativeZero() ? NumberType.BIG_INTEGER : super.getNumberType();
  }

  @Override
  public BigInteger getBigIntegerValue() throws IOException {
    return isNegativeZero() ? NEGATIVE_ZERO : super.getBigIntegerValue();
  }

  private boolean isNegativeZero() throws IOException {
    return getTextLength() == NEGATIVE_ZERO_LITERAL.length()
        && getText().equals(NEGATIVE_ZERO_LITERAL);
  }

  private static final class LiteralDecimal extends BigDecimal {
    private static final long serialVersionUID = 1;

    /** Null if it equals {@link #toPlainString}, which saves two objects for most amounts. */
    private final @Nullable String literal;

    LiteralDecimal(String value, String literal) {
      super(value);
      boolean hasExponent = literal.indexOf('e') >= 0 || literal.indexOf('E') >= 0;
      boolean isNegativeZero = signum() == 0 && literal.startsWith("-");
      this.literal = hasExponent || isNegativeZero ? literal : null;
    }

    @Override
    public double doubleValue() {
      return Double.parseDouble(toString()); // Keeps the sign of a zero.
    }

    @Override
    public String toString() {
      return literal == null ? toPlainString() : literal;
    }
  }
}
