"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = (
    b"c-qZaS##Ss5`Oh2yRM8K-?Aj?;*I+tNb0cc%s8>fxigu>|NnPv%a({Hw^IAE56hAsKA_P6`fl8>7wcuYUfi?i@5PHCc+"
    b"pQzw~#&l!SHvMyo4{?-`{5s8~pWFYg1Rv{OU#P8-DwglUSB!H*alaFu%1CS|@%;=SmWF)nJ|~XSK&9B)W30*^rJSYUb;"
    b"CLok@c)UNLv+zV!@Tz+WqWHQb8!t-PQ<L|}E>FL?|WiY$!k0wd_?MG++Nq(E}0O&5iyzI{N{r#iSG}X7y@KbkwvY5>#V"
    b"aCj}%og4GZyj7)&b)Nkq1R3Pbwgfhjx}<Cl(%8^t#*QV^|FVP7q1R4{U+aPE!YCjzdAe`qxt;hQ7}!+ateZv68_hRBuP"
    b"_}XHQ>FO@4OPAHocEb~=qR{vk<$Aj?PwG<nAJi_76Sj6mzjER6E(Y5isf{_v6R{r_Yflqwticye<Rv%A5s=EspNzo7N6"
    b"jxH07>0^sMO-XBjMk#9z%%ZF{Fdl~q^@rrc0SvHafRFma2~d1*94r`)CctznLJ7t+7>=Wqe14`se|dJ^8_tr9ynn*|gW"
    b"jM&2*N0i?l$zjqw|a5<tUg&VFm;GAn2X;dc9zhP{w~}b+12o{rdcT0KW<0H|4>>+2QHw>99W<PEul4d;i$m-}~)o|M>W"
    b"@H_7CmCQWC-rBcSar~6*@PL5xnMwxKWR`o7r$sittR6kjf=0Px?#<N+>K0eVWGoI;*b;YxhEn~PG;o2<h^L-vW`s?D~i"
    b"yI7=YuCcODBa=>mN(D1y=g4g6oyhY_Y@bs;dC|~4c)VV^~d+E?K1tbYQ-l9;YV<lPPW6AtD-R8W3DBID3Ze-&-PH}AZN"
    b"|(mV$p0Db1f{xB1kq<b^{UsJ*?tt76&Q@A2`m5|5AXSJ48#2R2Ix?09YUE`V}Mav0gIc$4UZ2PBWo>ct(tkkd87^y|Bh"
    b"d_^0-H*I{LEB7bDM?oSn$v=rM)(G#-xWgjdJIi#5@mRSP#>1?*$GDfu)_gCvR~TQ$5?|rvAQi3sFJ=_uG-AbD96yJNTp"
    b"~O?N+jlAt!liS3AtD=FuzpRe;@|4St{xqf8x;y29`ICihGa>V237)o?Y}u(?s0w^m%>(-aE?7oc(`%iDZOOp^Imic~?8"
    b"BZB_Vu;-o5S>+M%FZ~#iU(B;OI<OWlc5#j2m1m&PW@B-Fzr%bWp-l3hs1_4`XV>A(ZOHvg|TP@`-VlQCcDlWEIZRWM2s"
    b"-bsJ^Lj@=2V7_&n)Ob(N;0t}S1Vi0m;N}5!Wylrn*S;u9sG89baELanm?IIesluK{<?`7$?KDg{^V`rA?bPVqSw2GARm"
    b"hxkPnAg+`GIOjKWl3Z~W2bAywW%{wN7VM}^`WiHXzRT}{S>;)Lzo)@Dp8$(r-(VaT)<yMbGiQK2>)Z~0jW9#YVT-lkM)"
    b";RRqu5p$-&w~Jwz8L#fu5>j=e9N_o9BcF@Ilk<KsjdS@FbuuvbNoX1m=YVHP<%`PW^FGLeX)WZ_F2`q2SQ#$N=8hx@<I"
    b"D$$&papGq5wgXSuA`&_?+iV8cF$1ge0SKqyOEBqbTLpO0k_!bCAy_b?rn<a@bqThCWV-u!WEfj=|pxAlmBN{5A@S-~YX"
    b"xWmKVxs#}jmw5+)IpSzq1?Un`=q~J&kguxmFjpQyqz|EA3QrW~LNX^oxH_)t5B}$Q8N;CHXOo6tg%2O`35ejavEKQ2tj"
    b"$DJY(S&U+T2cw-MP{TC`39>{?gAWFT4}=b9Xn}^kx9JEkjgG^EV}*&p(ObKuk-!k!E_d9w>wz$$J1FfZ=$2>9RyMC1A2"
    b"9McrX|zX*PfMA%1uW6@Q#*@w|lRz2lU7`P{LLm>TUz20>o>;Cq)tP0GTMZO>0gqSPdv?i^gEuY*(=w!8j4O~5izR5K7I"
    b"r+E|p3C$=l^!m(>F1V4+z#YF#ZqaexiYchjv(pb9`2-WFy-Z_p77D$L-8J!<4xpM8_ZHE|1OkAv+j<L%aUz5&wp;Mt`5"
    b"?%e>XZEp!E@)=C_i2VA^+;<VK-s(vDg_*1m<ptX=;Kv1OH_4&R)d~syzr;e2aMu<&2@G5l{mDskv&*J0ny{NGCh{OGfc"
    b"`bp0P$m~*{qmW!Vq`NTrAdtYF^Cj`<J@&~|ff$m2Hl!%am5Qa}Tm@{qOAbn7x?FU?dGF_tj$ZaapDivsbQB}kngp?(;%"
    b"Z)vN;*728q-lYHzNk~=u%ajzo}Oyuu2A^_+4M6m$38$q3;DGArGK3cB8JLgIq1!jxwk+S^rz{yuYl~q+1Utsq{bv({p;"
    b"XjlxVkQ!RZ*91ke7fOlh^o<<pc_NZg-!s*7ycw4_vI#&KU!^01#*jy3Z7&JwM8(ohJMTf@CL!9buj$-RK$fYx)?i1RNq"
    b"6Sy4yXu^aS=zZbuj(lbj)E=Mw{A3hoEANDKJdE<Szc8Idxhkd5y9)sZ3*u(0L7I%??5jWSBT2aZg!aqF5&wz9VWvu*XD"
    b"jpoQrW!m7fz@wtEt*4n9>B&6C=%yM5>*k(i=bq{R;9o%5+uazNP2m9Gl1^4|Abbe*3QdOo<Z6As?X5Tl|h2V(I1>6Im3"
    b"Ha=d>@TN;A=OWAj*A1b(XH@H3*%6-J;Iaqh8e7b`5uC5USX=>*}=jmm!u&98C>{{UlK<R3(QG6EM;``KGf5PqBT?X;YA"
    b"_wZqrx!#Ly&uTYC@D~lq=FzWQ2Z$NkIx39xOlhg7ms>SFvU%X;UeKU-27EAjq?T7nZx*t5T^3c2gC!~MAzeSTHprf2j`"
    b"|@Q*RDh7IlagDCsJP-#-E}NBz_fo7A}d{%j{nu2)_?-S|8WbBP>)j3<dh_C&{%v_v%%ohH;2f;SNyur9fno2I@axMP2m"
    b")O=|@5F`S-_@jXKTcZ~%$!%p(KM&PnDRt$`FKVFsnIn0YrSbx%z^~TU;QUh8c~c({6-k`G9u-_bq58LLKZBU_JBR8KUf"
    b"}r2GEvNt{s=S9QHI^SESD{Rw6`chluWueIAL&Mafz{zc8U96NbY6Jy@fPY=^t!s@HbSw0=-?}_e3g1u|f|9lv3@kJYG="
    b"o7Pr^8S-6o;qh9)-{*@Idpo<^~3zUEKaFXEngyQw40ngV>d^|Zm8%N}mkB(Gf|M}?n68k%|xw~#XkLY#lg~Y05h!*fTF"
    b"KTq5Z&sA}IYT*(qt)iAsI+K+#1mGd$AE7xUt{_QH<?m}UXZ?b{cD!W+B;|(jKTsr1P#VXiSiGDbX8b(<=-=N0qs$9WM~"
    b"x0TjXCq4aee#3*`c*v%jsb9DX1wARplPLAjZu_?#M9;d$=lyf*Fns%20a)N@y1!yqe&d)JDO<1poA!y@n6Ppn(dS8FL+"
    b">K3*&&2kYNJP<=emH29H<326=rE9Tcp=~`UvP#Gnfz-PF;MT!&AsOD!+Pt-Xs@o4o`oHYA?BM*mBcDs=Fb6)0IVKUKMB"
    b"@11E>BKQqP$4~>iBqclK2-nij&WVzVrOZR&9B?x_zH{2ajcm-HqK`x5a0={1zQ~aPIJmH{J96HylDOjJB8t5pU(=QEYH"
    b"N<Z&Vjq*5|Xpn>-~q?N$ok6o|R_JO<o-@>&oyjZnh%C*4^hJ|ejklrS(^-w*x80MTfykPn!Y{}bo&(p>K1`V=c`~"
)


def chances(table: bytes = TABLE) -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.full(np.prod(codec.PRIORS_SHAPE), 48, np.int64)
    if table:
        steps[:] = np.frombuffer(zlib.decompress(base64.b85decode(table)), np.uint8)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
